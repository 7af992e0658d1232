import sys,lzma,glob,collections,numpy as np
def ld(f):
    a=np.frombuffer(lzma.open(f).read(),np.int32); return a.reshape(14,-1).cumsum(1,dtype=np.int32).T.astype(np.int64)
if __name__=='__main__':
  for n in range(32):
    try: a=ld(f'traces/node{n}/trace-1.xz')
    except: continue
    h=a[a[:,0]==0][0]; s=f'{n:2} {h[3]-h[2]:3}x{h[5]-h[4]:3} {h[6]}'
    for nm,k,lo,hi in(('F',0,6,10),('rep',0,28,32),('adj',1,28,32)):
        sp=a[(a[:,0]==1)&(a[:,3]==k)&(a[:,9]>lo*1e6)&(a[:,9]<hi*1e6)]
        if not len(sp): continue
        jobs=len(set(sp[:,1])); b=len(set(sp[:,2])); st=((sp[:,4]==0)&(sp[:,9]-sp[:,8]>60)).sum()
        s+=f' | {nm} lanes/b {jobs/b:4.1f} starts/lane {st/jobs:.2f} spans/lane {len(sp)/jobs:4.1f} cpu/b {sp[:,10].sum()/b/1e3:5.1f}'
    print(s)
  for n in (12,5):
    a=ld(f'traces/node{n}/trace-1.xz'); sp=a[a[:,0]==1]
    for k in (0,1):
        u=np.zeros(150)
        for r in sp[sp[:,3]==k]:
            for i in range(max(0,(r[8]-29000000)//10000),min(150,(r[9]-29000000)//10000+1)): u[i]+=min(r[9],29010000+i*10000)-max(r[8],29000000+i*10000)
        print(n,k,''.join(str(int(round(x/1e4))) for x in u))
