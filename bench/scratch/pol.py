import numpy as np,glob,warnings
warnings.simplefilter('ignore')
D=[]
for f in sorted(glob.glob('runs/3/*/gaps.gz')):
    g=np.loadtxt(f,ndmin=2)
    for p in range(0,32,2):
        h=g[(g[:,1]>=2*p)&(g[:,1]<2*p+2)].copy() if len(g) else g
        if len(h) and h[:,2].sum()/16>.08: h[:,1]-=2*p; D.append(h[np.argsort(h[:,1]+h[:,2])])
print(len(D))
def run(T,most,kind):
    any_=act=0
    for h in D:
        M=np.zeros((8,24000),bool); R=np.zeros((8,24000),bool); acc=np.random.rand(8)*.01; last=np.full(8,-1.)
        for c,s,l in h:
            c=int(c); e=int((s+l)*1e4); M[c,int(s*1e4):e]=1
            if kind=='gap': hit=l>1e-3
            elif kind=='two':
                hit=l>1e-3 and s-last[c]<.015
                if l>1e-3: last[c]=s+l
            else:
                acc[c]+=l; hit=acc[c]>.01; acc[c]%=.01; e=(e//100+1)*100
            if hit and T and e<23000 and (R[c,e] or R[:,e].sum()<most): R[c,e:e+T*10]=1
        M=M[:,:20000];R=R[:,:20000]
        any_+=(M&~R).any(0).mean(); act+=(~M&~R).sum(0).mean()
    print(kind,T,most,'some working core stalled %.2f, cores %.1f'%(any_/len(D),act/len(D)))
run(0,0,'gap')
for kind,Ts in (('gap',(8,15,30,60)),('two',(15,30)),('stat',(30,50))):
  for T in Ts:
    for most in (3,4): run(T,most,kind)
