import gzip,json,glob,os,pickle,numpy as np
np.set_printoptions(linewidth=230,precision=2,suppress=True)
def load(f):
    jobs=[];last=None
    for l in gzip.open(f,'rt'):
        r=json.loads(l)
        if last is None or (last[1] and not r[1]) or (not r[1] and r[2]<last[2]-500): jobs.append([])
        jobs[-1].append(r); last=r
    return jobs
J={}
for d in (1,2,4,7,9):
  for f in glob.glob(f'/work/.cluster/{d}/*/efforts.gz'):
    if os.path.getsize(f)<200: continue
    for n,j in enumerate(load(f)):
        j=[r for r in j if len(r[6])==31]
        P=[]
        for t in (False,True):
            R=[r for r in j if r[1]==t]
            if len(R)<200: break
            P.append(dict(t=np.array([r[0] for r in R]),st=np.array([r[3] for r in R],float),div=np.array([r[5] for r in R]),E=np.array([r[6] for r in R],float),areas=[r[7] for r in R],dec=np.array([r[8] for r in R])))
        if len(P)==2: J[f'{d}.{f.split("/")[-2]}.{n}']=P
pickle.dump(J,open(os.environ['TMPDIR']+'/J.pk','wb'))
for k,P in J.items():
    print('==',k,'decisions',[p['dec'].sum() for p in P])
    M=[]
    for p in P:
        n=12;m=len(p['t'])//n*n
        E=p['E'][:m].reshape(-1,n,31,3); st=p['st'][:m].reshape(-1,n).sum(1)
        b=E[...,0].sum(1)/1e2/st[:,None]; c=E[...,1].sum(1)/st[:,None]; th=E[...,2].mean(1)
        ok=(E[...,1]>0).all(1)&(th<10)
        y=np.log(np.where(ok,b,1)); x=np.log(np.where(ok,c,1))
        def dm(z):
            z=np.where(ok,z,np.nan)
            for _ in range(6): z=z-np.nanmean(z,0); z=z-np.nanmean(z,1)[:,None]
            return z
        X,Y=dm(x),dm(y); beta=np.nansum(X*Y)/max(np.nansum(X*X),1e-9)
        lp=np.nanmean(np.where(ok,y-x,np.nan),0); lc=np.nanmean(np.where(ok,x,np.nan),0)
        w=np.diff(p['t'][:m:n])/st[:-1]*1e3
        print(' beta %.2f sd x %.2f resid %.2f | wall %.2f max %.2f mean %.2f'%(beta,np.nanstd(X),np.nanstd(Y-beta*X),w.mean(),b.max(1).mean(),b.mean()))
        o=np.argsort(lc) if not M else o
        M.append((lp-np.nanmean(lp),lc-np.nanmean(lc)))
    print(' share',np.exp(M[0][1][o])); print(' fwd  ',np.exp(M[0][0][o])); print(' rev  ',np.exp(M[1][0][o]))
    g=~np.isnan(M[0][0]+M[1][0]); print(' rev on fwd pace, share:',np.linalg.lstsq(np.c_[M[0][0],M[0][1],np.ones(31)][g],M[1][0][g],rcond=None)[0],'slope',np.polyfit(M[0][0][g],M[1][0][g],1)[0])
