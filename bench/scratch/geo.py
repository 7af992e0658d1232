import pickle,os,numpy as np,warnings; warnings.simplefilter('ignore')
np.set_printoptions(linewidth=230,precision=2,suppress=True)
T=os.environ['TMPDIR'];J=pickle.load(open(T+'/J.pk','rb'))
mask=np.load(T+'/m.npz')['mask']>0; print(mask.shape,mask.mean())
H=Wd=1030
o=(H-1024)//2; M=np.zeros((H,Wd)); M[o:o+1024,o:o+1024]=mask; C=np.pad(M.cumsum(0).cumsum(1),((1,0),(1,0)))
def wet(a,g):
    y0,y1,x0,x1=max(a[0]-g,0),min(a[1]+g,H),max(a[2]-g,0),min(a[3]+g,Wd); return C[y1,x1]-C[y0,x1]-C[y1,x0]+C[y0,x0]
rows=[[],[]]
for k in ('2.node28.0','2.node28.1','2.node28.2','4.node13.0','4.node13.1','7.node14.0','7.node14.2','9.node21.0'):
  for w,p in enumerate(J[k]):
    R=[]
    for d in np.unique(p['div']):
        s=np.where(p['div']==d)[0]; ar=np.array(p["areas"][s[0]])
        if ar.ndim<2: continue
        c=p['E'][s,:,1]/p['st'][s,None]
        s=s[(np.abs(c/(np.median(c,0)+1e-9)-(c>0))<.01).all(1)]
        if len(s)<12: continue
        E=p['E'][s]; b=E[...,0].sum(0); c=E[...,1].sum(0)/p['st'][s].sum(); ok=(c>0)&(E[...,2].mean(0)<10)
        if (np.array([wet(a,12) for a in ar])[ok]/c[ok]).std()>.08: continue
        F=np.array([[np.log(b[i]/c[i]),np.log(c[i]),(wet(a,24)-wet(a,0))/c[i],wet(a,12)/c[i],100/max(a[3]-a[2],8)] for i,a in enumerate(ar) if ok[i]])
        R.append((F-F.mean(0))*np.sqrt(len(s)/len(p['t'])))
    if not R: continue
    R=np.concatenate(R); rows[w].append(R)
    print(k,w,np.linalg.lstsq(R[:,1:],R[:,0],rcond=None)[0],np.sqrt((R**2).sum(0)/31))
for R in rows:
    R=np.concatenate(R)
    for cols in ([1],[2],[1,2],[1,2,3,4]):
        co=np.linalg.lstsq(R[:,cols],R[:,0],rcond=None)[0]; print(cols,co,'R2 %.2f'%(1-((R[:,0]-R[:,cols]@co)**2).sum()/(R[:,0]**2).sum()))
p=J["9.node21.0"][0]; print(p["areas"][500])
